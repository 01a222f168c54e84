"""A black-box audit of the promises in docs/guarantees.md, written from the documents alone."""
