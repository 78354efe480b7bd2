package io.quorate.engine;

import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(UnderSpark.class)
class SparkHarmfulTaskTest extends HarmfulTaskTest {}
