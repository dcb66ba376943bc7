keel_add_library(bench keel_bench_report keel_agent keel_control keel_dev keel_reactor keel_runtime
                 CLI11::CLI11 PkgConfig::nbd)
