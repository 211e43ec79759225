"""The commit log, which records the saved steps and fences old leaders."""
