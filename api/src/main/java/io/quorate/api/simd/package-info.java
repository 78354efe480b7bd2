/**
 * The runtime's vector code, and the choice of when to use it. Not for jobs, which use {@link
 * io.quorate.api.LineScanner}. All jobs in a process share these loops, so they are compiled only once.
 */
package io.quorate.api.simd;
