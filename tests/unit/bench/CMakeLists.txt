keel_add_test(bench keel_bench_report)
target_compile_definitions(bench_test
                           PRIVATE SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/bench/scenarios")
