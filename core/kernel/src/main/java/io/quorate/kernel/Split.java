package io.quorate.kernel;

/** The lines that start within these bytes of one of the dataset's files. */
public record Split(int file, long offsetBytes, long lengthBytes) {}
