/**
 * One task: read, sort, combine, spill, merge, digest. Start with {@link io.quorate.kernel.LoadedJob}.
 * {@code Records} and {@code CanonicalDigests} define the bytes on which all sites must agree.
 */
package io.quorate.kernel;
