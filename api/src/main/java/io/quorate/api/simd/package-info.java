/**
 * The runtime's loops over text, with and without vector instructions. Not for jobs, which use {@link
 * io.quorate.api.LineScanner}. All jobs in a process share these loops, so they are compiled only once.
 */
package io.quorate.api.simd;
