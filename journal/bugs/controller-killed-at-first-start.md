# A controller that was killed in its first start never started again

A model tester killed controllers within milliseconds of their start on an empty directory. Each later start exited with `Not a redb database`.

**Cause.** redb writes its magic number last, and the file already had its final name.

**Fix.** The file is created under a temporary name, and renamed after its first commit.

**Cost.** One rename at a controller's first start.

**Test.** `replace_file_of_interrupted_creation` in `tervol-controller`.
