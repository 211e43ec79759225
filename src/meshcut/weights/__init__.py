"""Reading and writing weights in other tools' formats."""
