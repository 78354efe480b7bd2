/**
 * Turns a dataset's files into what a mapper reads: it decodes compression, refuses what is not text, and cuts lines.
 * Every verdict follows from a file's name and bytes alone, so all sites reach the same.
 */
package io.quorate.kernel.input;
