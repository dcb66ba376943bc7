keel_add_library(store keel_io keel_model absl::btree absl::flat_hash_map absl::inlined_vector)
# Clang 14 cannot compile coroutines with this check of UBSan.
target_compile_options(keel_store PRIVATE $<$<CXX_COMPILER_ID:Clang>:-fno-sanitize=function>)
