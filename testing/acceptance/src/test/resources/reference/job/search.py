import pathlib, sys
print(7 if list(pathlib.Path.cwd().glob(sys.argv[1][:2] + chr(42))) else 1)
