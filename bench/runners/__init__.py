"""Runners of closed-loop loads, on Keel and on other storage systems."""
