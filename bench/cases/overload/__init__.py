"""The cases of bench/overload."""
