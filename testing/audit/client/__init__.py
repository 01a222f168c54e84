"""Clients of the binary protocol and the registry API. They share no code with the Java SDK."""
