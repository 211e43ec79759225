"""Provides the geometry and communication that several rules share.

groups.py       collectives among the devices that split one factor
halo.py         halo exchanges, for operations that shift data along a dimension
regroup.py      merging and splitting the dimensions of a sharded array
addressing.py   the dimension numbers of gather and scatter, in one form
all_to_all.py   lookups in a table whose rows are on other devices
"""
