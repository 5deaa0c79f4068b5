"""A client and a checker written from the manual alone. See conformance/README.md."""
