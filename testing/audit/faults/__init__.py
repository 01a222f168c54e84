"""Seeded faults, and the promises that must hold while each one lasts."""
