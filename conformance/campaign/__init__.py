"""Runs fault plans against a cluster whose machines are namespaces of this one."""
