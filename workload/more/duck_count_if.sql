SELECT count_if(enc_type = 'IP') a, sum(if(charge > 100, 1, 0)) b, ifnull(max(length_of_stay), 0) c FROM encounters
