"""Records what clients of the control log see under faults, and judges that history."""
