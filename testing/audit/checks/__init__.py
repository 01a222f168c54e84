"""Checks of the complete history, of the registry and of the guards."""
