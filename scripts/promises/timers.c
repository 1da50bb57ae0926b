// Adds $TREFOIL_CHECK_TIMERS to a coordinator's settings just before it reads them. `trefoil dev` writes the settings
// anew whenever it starts a node, so there is no earlier moment.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

__attribute__((constructor)) static void add_timers(int count, char **words) {
    if (count != 4 || strcmp(words[1], "node") || !strstr(words[3], "/config/coordinator-")) return;
    FILE *settings = fopen(words[3], "a+");
    char *text = NULL;
    size_t size = 0;
    if (!settings || getdelim(&text, &size, 0, settings) < 0) abort();
    if (!strstr(text, "[duty.coordinator.timers]")) fputs(getenv("TREFOIL_CHECK_TIMERS"), settings);
    fclose(settings);
    free(text);
}
