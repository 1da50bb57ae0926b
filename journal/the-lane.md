# The lane
