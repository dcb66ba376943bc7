"""The cases and scenarios that the benchmark commands run."""
