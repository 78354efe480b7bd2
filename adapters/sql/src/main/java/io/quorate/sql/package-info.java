/**
 * SQL as a job. The client's {@code planner} has DuckDB plan a query, and cuts the plan into a {@link
 * io.quorate.sql.QueryPlan}. At the sites, {@code job} runs its fragments over the splits that {@code table} reads.
 *
 * <p>This jar is the job's code, so only {@code planner} may use more than the JDK and the job API.
 */
package io.quorate.sql;
