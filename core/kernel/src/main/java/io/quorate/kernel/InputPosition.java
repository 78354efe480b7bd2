package io.quorate.kernel;

import java.util.function.LongSupplier;

/** Where a map is in its input: the dataset, the file's path inside it, its name in the job, and the start of the current line or split. */
record InputPosition(String dataset, String path, String name, LongSupplier offsetBytes) {}
