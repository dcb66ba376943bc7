add_executable(keel_simulator main.cc seed_runner.cc)
target_link_libraries(keel_simulator PRIVATE keel_simulation_scenario CLI11::CLI11)

if(KEEL_SANITIZERS)
  set(seed_count 200)
else()
  set(seed_count 2000)
endif()
add_test(NAME Simulator.RandomSchedules COMMAND keel_simulator --count ${seed_count} --jobs 4)
math(EXPR three_copy_seed_count "${seed_count} / 2")
add_test(NAME Simulator.ThreeCopies
         COMMAND keel_simulator --copies 3 --count ${three_copy_seed_count} --jobs 4)
add_test(NAME Simulator.Conversions
         COMMAND keel_simulator --copies converting --count ${three_copy_seed_count} --jobs 4)
set_tests_properties(Simulator.RandomSchedules Simulator.ThreeCopies Simulator.Conversions
                     PROPERTIES TIMEOUT 600 PROCESSORS 4 LABELS simulation)
