import importlib.util, sys
print(7 if importlib.util.find_spec(sys.argv[1] + '_rates') else 1)
