"""The cases of bench/roofline."""
